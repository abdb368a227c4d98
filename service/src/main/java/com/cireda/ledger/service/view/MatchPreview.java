package com.cireda.ledger.service.view;

import java.util.List;

/**
 * What a link or a merge would do to the member that receives the facts.
 *
 * @param factCount the effective facts that it would gain
 * @param recordsDeath whether it would become deceased
 * @param isStatedDistinct whether a steward has stated that the two members are different people
 */
public record MatchPreview(
    MatchCandidate candidate,
    int factCount,
    boolean recordsDeath,
    boolean isStatedDistinct,
    List<RuleChange> changes) {}
