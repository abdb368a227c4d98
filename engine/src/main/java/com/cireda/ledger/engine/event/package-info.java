/** The stored forms of a member's events, states and actions. */
@NullMarked
package com.cireda.ledger.engine.event;

import org.jspecify.annotations.NullMarked;
