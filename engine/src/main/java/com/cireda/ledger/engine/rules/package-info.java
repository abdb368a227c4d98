/** Clinical rules as versioned data, evaluated in three-valued logic. */
@NullMarked
package com.cireda.ledger.engine.rules;

import org.jspecify.annotations.NullMarked;
