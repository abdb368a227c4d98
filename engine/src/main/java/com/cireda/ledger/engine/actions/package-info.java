/** Applies a sync: revalidates decisions, records findings and issues packages. */
@NullMarked
package com.cireda.ledger.engine.actions;

import org.jspecify.annotations.NullMarked;
