/** Which sources are behind at a system time. */
@NullMarked
package com.cireda.ledger.engine.freshness;

import org.jspecify.annotations.NullMarked;
