package com.cireda.ledger.service.view;

import com.cireda.ledger.model.Fact;

/** A revision; {@code contradicted} when its source sent the same revision with other content. */
public record FactView(Fact fact, boolean contradicted) {}
