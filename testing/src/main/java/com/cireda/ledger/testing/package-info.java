/** Fixtures that the tests of several modules share. */
@NullMarked
package com.cireda.ledger.testing;

import org.jspecify.annotations.NullMarked;
