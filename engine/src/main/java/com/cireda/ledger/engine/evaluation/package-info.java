/** Turns the rules' outcomes into recommendation versions. */
@NullMarked
package com.cireda.ledger.engine.evaluation;

import org.jspecify.annotations.NullMarked;
