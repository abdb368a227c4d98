/** What a split does to the records of its two sides. */
@NullMarked
package com.cireda.ledger.service.records.splits;

import org.jspecify.annotations.NullMarked;
