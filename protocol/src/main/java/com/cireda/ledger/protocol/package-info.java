/** The compact representation of a sync: its messages, digests and signing input. */
@NullMarked
package com.cireda.ledger.protocol;

import org.jspecify.annotations.NullMarked;
