/** Stores members' events, and caches their heads. */
@NullMarked
package com.cireda.ledger.engine.member;

import org.jspecify.annotations.NullMarked;
