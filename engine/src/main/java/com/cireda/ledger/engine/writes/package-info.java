/** What every writer of a slice shares: its context, and the indexes of its rows. */
@NullMarked
package com.cireda.ledger.engine.writes;

import org.jspecify.annotations.NullMarked;
