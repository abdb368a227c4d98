/** Stores a partition's charts, and selects the facts that the rules read. */
@NullMarked
package com.cireda.ledger.engine.chart;

import org.jspecify.annotations.NullMarked;
