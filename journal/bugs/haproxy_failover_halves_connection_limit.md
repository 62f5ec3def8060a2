# The shipped HAProxy configuration served half of its connections in an outage

- **Found by:** an independent tester (a model).
- **How it showed:** Of 3,000 clients whose site was killed, under 2,000 got a reply.
- **Cause:** The backup sites are behind a second listener, and the global `maxconn` counts the connections of both.
- **Fix:** The clients' listener has the limit of 4,000, and the process more than twice that.
- **Cost:** HAProxy needs about 17,000 file descriptors.
- **Test:** `SiteReadinessTest.servesAllConnectionsOfHaproxyAtTheBackupSite`.
