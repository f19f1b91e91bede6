# A listing was taken for the end of a backup

- **Found by:** model-run testers: on SeaweedFS without a fault, and behind a proxy that injects responses.
- **Symptom:** a restore and a promotion omitted the log, and exited 0. One wrong listing deleted a finished base. Without `backup.json`, an adopted single
  backup was restored alone.
- **Cause:** SeaweedFS omits the subdirectory whose name is `start-after`. minio-go decodes any XML document as an empty listing, and any status 404 as
  `NoSuchKey`. Above that, every decision rested on listings.
- **Fix:** an end record, reads for every absence that decides anything, and a transport that validates both responses. See
  [the decision](../backup-evidence.md). The same reading found that an empty listing let a single backup overwrite another.
- **Test:** `TestListingThatOmitsObjectsNeverShortensARestore`, `TestListingThatOmitsAManifestDeletesNoBase`, `TestEmptyListingLetsNoBackupOverwriteAnother`,
  `TestAbsentDescriptorNeverMakesAContinuousBackupASingleOne`, `TestS3ResponseThatIsNoListingOrNoSuchKeyProvesNoAbsence`, and `TestS3MeetsTheContract` on SeaweedFS.
- **Cost:** one more write for each log object, and one more read for each poll of a standby.

## A backup without an end record

A backup that only 469ac2b4 wrote has no end record, so a listing without its log still restored the base alone, with a warning and exit code 0.

- **Fix:** the restore first derives a lower bound on the end from other listings: of each hour by its predictable name, up to 25 empty ones, and without a start key. The chain must reach that bound.
  A continuous backup writes an object every second, so the restore also fails if no listing shows one, or if the second one shows less than the first. Each error names `--at`.
- **No complete fix exists.** The name of a log object contains its end, down to the oracle's counter, so no read can probe for a successor. Storage that omits exactly the newest objects from every listing gives
  the responses of a backup that ended earlier, which must be restored. That equals the removal of those objects. Always requiring `--at` would reject every restore of such a backup as that release documents it, and the
  operator would copy the time from the same listing. The restore has exactly the commits up to the time that it prints. A standby lists again at each poll, and a promotion with `--source-endpoints` compares with the source.
- **Cost:** about 30 more listings, only without the record. A backup that was killed before its first log object needs `--at`.
- **Test:** `TestShortListingOfABackupWithoutAnEndRecordIsRejected`, with four faults of the listing.
