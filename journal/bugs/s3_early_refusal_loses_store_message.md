# A refused upload was reported as `HTTP 403 null: null`

- **Found by:** an independent tester (a model).
- **How it showed:** The store answered `Expect: 100-continue` with its error, and the message had neither its code nor its text.
- **Cause:** `HttpURLConnection` discards the body of that response.
- **Fix:** The SDK uses its default HTTP client, Apache's. A first attempt omitted the header instead: the tester's store then closed the connection during the body, so the refusal
  lost its status too, and was repeated.
- **Cost:** 2.3 MB more of jars. Speed was not measured.
- **Test:** `StoreErrorsTest.namesTheErrorOfAServerThatRefusesAnUploadByItsHeaders`.
