# RC11: A backup that had lost its log failed only at its end

**Who found it.** A model reviewer.

**How it showed.** Under load, a backup copied every store before it found that the log lacked its entries.

**Cause.** Only the final replay read the log.

**Fix.** The backup asks for the entry of its first copy before each further store.

**Open.** `backupDir` still defaults to the node's directory. No default can be on another disk, and requiring the setting would stop the backups of configurations that 0.4.0's manual allows.

**Test.** `BackupsTest`.
