# Scripts failed on ordinary patterns

- **Found by:** an independent tester (a model).
- **How it showed:** A pattern for a UUID or a timestamp got "the pattern could take too long".
- **Cause:** The sandbox refused by a bound on the worst case.
- **Fix:** The interpreter runs in a [child process](../redis-scripts.md#isolation), which is killed at a limit. Patterns have no limit of their own.
- **Cost:** See [the measurements](../redis-scripts.md#isolation).
- **Test:** `RedisConformanceTest`.
