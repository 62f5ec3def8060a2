# An idle Java client accepted revoked tokens, and issued invalid ones

- **Found by** an independent tester (a model).
- **How it showed:** 6 s after `rotate-token-key --retain 0`, one client resumed an old token, and another signed a new one with the revoked key.
- **Cause:** the keys were fetched only after a ping, which an idle client sends twice a minute, and were used at any age.
- **Fix:** an import or export first fetches keys that are older than 4 s. If no node answers, the import fails. The export uses the old key
  after 1 s, since its token is valid unless that key was revoked meanwhile.
- **Cost:** the first import or export after a pause takes two round trips to a node. A revocation takes up to 4 s to reach a client.
- **Test:** `SecureClusterTest.importsNoTokenWithKeysThatItCannotRefresh`, `StaleStateTest.fetchesTheTokenKeysOnDemand`.
