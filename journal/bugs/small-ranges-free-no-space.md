# Deletes in many small ranges freed no space

- **Found by:** a model's reading of the garbage collection, and then reproduced on real processes.
- **Symptom:** 96 KiB were deleted in each of 200 ranges, and all three disks were still full after 60 s.
- **Cause:** a range was compacted only after 128 KiB of it were deleted. Without writes, Pebble did not compact them by itself.
- **Fix:** a full store also compacts a run of adjacent replicas, once 128 KiB and 1/256 of the run are deleted. The disks had space after 5 s.
- **Rejected:** no minimum for each range. Small ranges share tables, so each would rewrite the same ones.
- **Cost:** more compactions on a full disk, and one more visit of each replica in each of its scans; not measured.
- **Test:** `TestDeletesInManySmallRangesFreeFullDisks`.
