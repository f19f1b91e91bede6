# Two hold names that were not UTF-8 selected one hold

- **Found by:** a model-run test of the clients, which saw the changed name. Real processes then showed the collision.
- **Symptom:** `perkv snapshot hold` with the name `a\xfe` replaced the hold `a\xff`, whose timestamp then had no protection from GC.
- **Cause:** the argument parser replaced each such byte with U+FFFD.
- **Fix:** `snapshot hold` and `snapshot release` refuse the name.
- **Cost:** a script with such names must change them. Its existing holds have U+FFFD in their names.
- **Test:** `TestBadInputNamesItsCause`.
