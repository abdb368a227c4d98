package com.cireda.ledger.log.raft;

import com.cireda.ledger.log.format.proto.LogPosition;

/**
 * What the other voters' replies require of a restarted voter.
 *
 * @param minTerm the voter acknowledges no leader below this term and votes only above it
 * @param target a log that reaches this position holds everything the voter may have acknowledged
 */
public record RecoveryTerms(long minTerm, LogPosition target) {}
