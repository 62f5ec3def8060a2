# Idle sockets made `/health` fail

**Found by** an independent tester (a model), on node processes.

**How it showed.** 300 connections that sent nothing made every probe of a healthy node fail, for which the manual says to restart it.

**Cause.** At its limit the HTTP port closed the new connection.

**Fix.** It closes the oldest one, as the other ports do.

**Cost.** A flood of connections can cut off a slow request.

**Test.** `HttpPortTest.answersTheHealthProbeBesideMoreIdleSocketsThanItsLimit`.
