/** Enrolment, visits, merges and splits. */
@NullMarked
package com.cireda.ledger.core.service.identity;

import org.jspecify.annotations.NullMarked;
