package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.catalog.Suspensions;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.reviews.ReviewCollector;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.writes.WriteContext;

/** A {@link WriteContext} with the review items that its slice raises. */
public record ApplyContext(
    long systemTime,
    Environment environment,
    KeyValueWriter writer,
    ReviewCollector reviews,
    Suspensions suspensions)
    implements WriteContext {}
