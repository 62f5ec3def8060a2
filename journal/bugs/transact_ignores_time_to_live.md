# `transact --add` ignored `--ttl`

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** `transact PARTITION --add hits=1 --ttl 60` succeeded, and the counter never expired.
- **Cause:** only `--put` and `--set-expiry` use `--ttl`, and nothing checked that one was given.
- **Fix:** a `--ttl` that applies to no step is refused before the request.
- **Cost:** a script that passed such a `--ttl` now exits with status 2.
- **Test:** `refusesATimeToLiveThatAppliesToNoStep`, which fails without the fix.
