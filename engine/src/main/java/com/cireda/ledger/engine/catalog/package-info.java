/** The state machine that every node replicates: sources, rules, identity, visits, credentials. */
@NullMarked
package com.cireda.ledger.engine.catalog;

import org.jspecify.annotations.NullMarked;
