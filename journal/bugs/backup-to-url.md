# A backup to a URL succeeded in a local directory

- **Found by:** a model-run test of the command line.
- **Symptom:** `backup --output s3://bucket/x` exited with 0 after it wrote a local directory named `s3:`.
- **Cause:** a URL is a valid relative path. So are `host:path` and `-`, and an empty path meant the working directory.
- **Fix:** one decoder for every path flag refuses them. A colon between digits stays legal, for names with a time.
- **Cost:** a local name of such a form needs the prefix `./`.
- **Test:** `TestPathFlagsRefuseNonLocalPaths`.
