# Different JSON keys were one key

- **Found by:** a model-run test of the gateway.
- **Symptom:** a caller that forgot base64 debited `user01` through the key `user02`, and read the value `103` back as `100=`.
- **Cause:** protojson discards the trailing bits of base64, which no encoder sets.
- **Fix:** the codec refuses a bytes field in which they are not zero. Unencoded text that is valid base64, such as `user`, cannot be
  recognized.
- **Cost:** one more pass over each JSON request.
- **Test:** `TestJSONRefusesBase64WithTrailingBits`.
