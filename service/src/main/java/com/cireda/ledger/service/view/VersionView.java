package com.cireda.ledger.service.view;

import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Withdrawal;
import org.jspecify.annotations.Nullable;

/** A recommendation version, and its withdrawal if it ended without a successor. */
public record VersionView(RecommendationVersion version, @Nullable Withdrawal withdrawal) {}
