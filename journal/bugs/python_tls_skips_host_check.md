# The Python package sent its password to a server with the wrong certificate

- **Found by:** an independent tester (a model), with a local TLS server.
- **Symptom:** With `rediss://` and `ssl_ca_certs`, a server with any publicly issued certificate received `AUTH` and the password. Both packages also sent a password over `redis://`.
- **Cause:** redis-py checks no host before release 6.0, and adds `ssl_ca_certs` to the system's authorities.
- **Fix:** The package creates the TLS context itself. Both packages refuse a password without TLS, as the Java client does, and options that disable a check.
- **Cost:** redis-py's options for OCSP and verification flags are refused.
- **Test:** `test_tls.py`, on redis-py 4.3.4 and 8.1.0, and `tls.test.js`.
