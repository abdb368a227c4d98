package com.cireda.ledger.client.api;

import org.jspecify.annotations.Nullable;

/** A code in a code system, which may be named by its URI, OID or usual abbreviation. */
public record Coding(String system, String code, @Nullable String display) {}
