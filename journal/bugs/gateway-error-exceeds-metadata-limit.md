# The gateway lost commit tokens and codes

- **Found by:** a model-run test of the gateway with Python's grpcio.
- **Symptom:** with a 4 KiB key, `COMMIT_UNKNOWN` and conflicts arrived as `INTERNAL`.
- **Cause:** an error quoted its key or token in the message, which gRPC sends twice beside the detail, against a default limit of 8 KiB.
- **Fix:** the message gets the space that the detail leaves. The TiKV front end shortens its transport errors too.
- **Cost:** the middle of a long message is omitted.
- **Test:** `TestErrorsOnLongKeysFitMetadataLimit`.
