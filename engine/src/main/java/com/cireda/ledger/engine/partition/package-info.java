/** The state machine of one partition, which dispatches the commands of a slice. */
@NullMarked
package com.cireda.ledger.engine.partition;

import org.jspecify.annotations.NullMarked;
