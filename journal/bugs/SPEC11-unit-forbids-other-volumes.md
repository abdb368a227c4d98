# SPEC11: The systemd unit made other volumes read-only

**Who found it.** A model tester.

**How it showed.** With `voterRecordFile` on another volume, as the manual advises, the node exited with "Read-only file system".

**Cause.** `ProtectSystem=strict` allows writes only to the unit's own directories, and the unit had no place for S3 credentials.

**Fix.** The unit can write under `/srv/cireda`, and reads `/etc/cireda/node.env`. The manual has a drop-in for other paths.

**Test.** None in the repository: the tests do not run systemd.
