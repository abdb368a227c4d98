/** Pure functions that derive a source's records, and their disputes, from its rows as sent. */
@NullMarked
package com.cireda.ledger.records;

import org.jspecify.annotations.NullMarked;
