/** Decides from demographics and strong identifiers whether two records are one person's. */
@NullMarked
package com.cireda.ledger.engine.patient.matching;

import org.jspecify.annotations.NullMarked;
