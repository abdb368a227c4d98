/** Gives each version of a result, fill or resource its record id and revision. */
@NullMarked
package com.cireda.ledger.service.records.versions;

import org.jspecify.annotations.NullMarked;
