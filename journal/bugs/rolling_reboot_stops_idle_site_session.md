# Reboots of an idle site's nodes, one at a time, stopped its session during an outage

- **Found by:** a lead from reading, confirmed by a script in the simulator.
- **How it showed:** during an outage that had left a cap, both nodes of a site rebooted 6 s apart while it had no command. Its next write without a token was refused.
- **Cause:** a registrar asked the others for their records only while it had a holder. The first node was therefore still unrecovered when the second rebooted.
- **Fix:** it also asks once the frontier has proved insufficient.
- **Cost:** 8 small requests a second to each other registrar, for as long as such a recovery lasts.
- **Test:** `SiteSessionTest.writesAfterTheNodesOfAnIdleSiteHaveLostPowerOneAtATimeInAnOutage`.
