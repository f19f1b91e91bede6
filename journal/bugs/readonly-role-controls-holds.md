# The readonly role could delete other clients' holds, and stop GC for years

- **Found by:** a model-run review of the roles.
- **Symptom:** by reading: any `readonly` certificate could delete a `client/` hold, whose name `status` shows, or leave
  one with a TTL of 35 years.
- **Cause:** the authorization checked only the prefix of the name.
- **Fix:** the name of a client's hold is a hash of a secret, which each request must present. The role's TTL is limited
  to 3 minutes, the longest that the client uses.
- **Limit:** a connected `readonly` caller still holds back GC with an open snapshot. A backup needs exactly that.
- **Cost:** the names are 8 characters longer.
- **Test:** `TestEachRoleMayCallExactlyItsMethods`.
