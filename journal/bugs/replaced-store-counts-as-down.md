# A replaced store counted as down

- **Found by:** a model's review.
- **Symptom:** after a store had rejoined on an empty disk, `perkv_meta_down_stores` was 1 until its replicas were rebuilt, although every store ran.
- **Cause:** the gauge counted the former id.
- **Fix:** it omits replaced ids. The gauges of under-replicated and unavailable ranges cover their replicas.
- **Cost:** none.
- **Test:** `TestReplacedStoreDoesNotCountAsDown`.
