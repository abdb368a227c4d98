package com.cireda.ledger.core.view;

import com.cireda.ledger.core.model.Member;

/**
 * What a merge or split would do.
 *
 * @param target the receiving member as it would be
 */
public record ChangePreview(Trace trace, Member target, boolean targetExists) {}
