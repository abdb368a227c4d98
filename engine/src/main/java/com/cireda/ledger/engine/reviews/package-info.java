/** Finds conflicting and undermined actions, and stores their review items. */
@NullMarked
package com.cireda.ledger.engine.reviews;

import org.jspecify.annotations.NullMarked;
