package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Source;
import java.util.List;

/** A rule's identity, and the source kinds whose watermarks its conclusions depend on. */
public record Rule(
    String id, int version, String title, List<String> citations, List<Source.Kind> neededKinds) {}
