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
- **Open:** a backup that only 469ac2b4 wrote has no end record. The name of a log object contains its end, so no read can probe for a successor, and a listing that omits the newest objects equals the listing of a backup that ended
  earlier. Requiring `--at` would reject every restore of such a backup as that release documents it, and the operator would copy the time from the same listing. The restore has exactly the commits up to the time that it
  prints, and warns that only a listing shows that end. Resuming the backup with this release writes the record (`TestShortListingOfABackupWithoutAnEndRecordIsRejected` is the expected failure).
