/** The continuous, encrypted archive of the log and of checkpoints (journal/archive.md). */
@NullMarked
package com.cireda.ledger.server.archive;

import org.jspecify.annotations.NullMarked;
