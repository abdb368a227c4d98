/** The key-value store that the state machines run on, and the layout of its keys. */
@NullMarked
package com.cireda.ledger.engine.storage;

import org.jspecify.annotations.NullMarked;
