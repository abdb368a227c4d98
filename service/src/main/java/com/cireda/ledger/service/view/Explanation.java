package com.cireda.ledger.service.view;

import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.List;

/**
 * Why a decision conflicts or is undermined.
 *
 * @param member the demographics that the clinician's package showed
 * @param cited the version that the clinician decided, without its evidence
 * @param omittedCount the changes that {@code changes} leaves out
 * @param areChangesUnknown whether the request reached its read limit before the comparison
 */
public record Explanation(
    Demographics member,
    RecommendationVersion cited,
    List<FactChange> changes,
    int omittedCount,
    boolean areChangesUnknown) {}
