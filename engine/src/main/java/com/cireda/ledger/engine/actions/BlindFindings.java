package com.cireda.ledger.engine.actions;

import com.cireda.ledger.model.HolderFacts;

/**
 * Findings that were decided from their member's state alone, so that each is a new record.
 *
 * @param group their block, with its set bits
 */
record BlindFindings(DecidedFindings decided, HolderFacts group) {}
