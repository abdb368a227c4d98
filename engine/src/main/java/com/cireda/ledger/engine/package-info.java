/**
 * The replicated state machines. Every release must decide an entry as its engine version did, so
 * this code reads no clock, random source or locale, and does no I/O.
 */
@NullMarked
package com.cireda.ledger.engine;

import org.jspecify.annotations.NullMarked;
