# The gateway lost commit tokens, codes and zero values

- **Found by:** a model-run test of the gateway with Python's grpcio.
- **Symptom:** with a 4 KiB key, `COMMIT_UNKNOWN` and conflicts arrived as `INTERNAL`. JSON omitted `failedOperation.index`
  when it was 0.
- **Cause:** an error quoted its key or token in the message, which gRPC sends twice beside the detail, against a default
  limit of 8 KiB. Connect prints the JSON of a detail with its own codec, which omits zero values.
- **Fix:** the message gets the space that the detail leaves, and a wrapper makes Connect print zero values. The TiKV front
  end shortens its transport errors too.
- **Cost:** the middle of a long message is omitted.
- **Tests:** `TestErrorsOnLongKeysFitMetadataLimit`, `TestJSONErrorDetailHasZeroValues`.
