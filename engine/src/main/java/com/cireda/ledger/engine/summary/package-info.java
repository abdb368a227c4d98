/** Selects from a member's facts the chart that a package shows. */
@NullMarked
package com.cireda.ledger.engine.summary;

import org.jspecify.annotations.NullMarked;
