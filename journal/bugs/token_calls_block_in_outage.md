# Token imports and exports blocked during an outage

- **Found by** an independent tester (a model).
- **How it showed:** after the fix of [idle_client_revoked_key](idle_client_revoked_key.md), a client of a secured cluster that
  reached no node blocked for 5 s in every import and 1 s in every export, while a read failed in 0.2 s.
- **Cause:** `TokenKeyRefresh` ended only on a reply or at its deadline.
- **Fix:** a refresh that begins in a known outage fails after 0.2 s, unless a node answers a probe or is returning. An import
  still never uses stale keys.
- **Cost:** as with reads, an import just after the outage can fail before the client has reconnected; not measured.
- **Test:** `StaleStateTest.failsAKeyRefreshQuicklyOnlyDuringAKnownOutage`.
