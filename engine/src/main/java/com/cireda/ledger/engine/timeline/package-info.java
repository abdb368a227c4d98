/** Bitemporal reading of a chart. */
@NullMarked
package com.cireda.ledger.engine.timeline;

import org.jspecify.annotations.NullMarked;
