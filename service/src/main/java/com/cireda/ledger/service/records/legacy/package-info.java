/** Matches new rows with what earlier releases stored for the same input. */
@NullMarked
package com.cireda.ledger.service.records.legacy;

import org.jspecify.annotations.NullMarked;
