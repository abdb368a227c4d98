package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;
import java.util.Set;

/** A rule reads the affirmed facts of a value set that have one of {@code types}, to a horizon. */
record SetRead(int setIndex, Set<Fact.Type> types, Horizon horizon) {}
