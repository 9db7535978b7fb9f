# A mirror that was mounted late counted as complete

Found by a model that did not write the code, by reading it.

- **How it showed.** A watcher with an empty data directory fills an empty mount point, because it looks like a new
  mirror. The real volume, mounted later, lacked the newer records while the node was ready.
- **Cause.** Both directories have the same owner record, so the store saw no change.
- **Fix.** The store compares the copies again whenever the mirror's root has another device or inode. Filling the mount
  point remains: nothing tells it from a new mirror. The manual now advises a directory below it.
- **Cost.** One `stat` a second.
- **Tests.** `a_volume_that_is_mounted_over_a_filled_mount_point_is_compared_again`.
