/** Moves and withdrawals of claims between patients. */
@NullMarked
package com.cireda.ledger.service.records.claims;

import org.jspecify.annotations.NullMarked;
