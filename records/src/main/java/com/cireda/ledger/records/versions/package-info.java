/** Matches and completes the rows that are versions of a record, not events. */
@NullMarked
package com.cireda.ledger.records.versions;

import org.jspecify.annotations.NullMarked;
