# Unfinished fixes

These commits are in the history, but their changes are not in the tree: apply one with `git cherry-pick`. Their protocol
fields are already in `proto/`, unused.

| Commit | Fixes | Result on real processes, one run each | What blocks it |
| --- | --- | --- | --- |
