/** Enrolment, visits, merges and splits. */
@NullMarked
package com.cireda.ledger.service.identity;

import org.jspecify.annotations.NullMarked;
