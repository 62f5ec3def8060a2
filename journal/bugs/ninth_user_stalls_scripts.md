# A ninth user slowed all scripts of a node fiftyfold

- **Found by:** an independent tester (a model).
- **How it showed:** With 9 users that ran scripts in turn, a node ran 3.5 a second instead of 182. No release had this.
- **Cause:** The node kept the interpreters of the last 8 users, so each script started a JVM.
- **Fix:** Only a process that has been idle for a minute is replaced. Further users share one.
- **Cost:** Those users are isolated from the node, but not from each other's exploits of the interpreter.
- **Test:** `LuaProcessPoolTest`.
