package com.cireda.ledger.service.view;

import com.cireda.ledger.model.Member;

/**
 * What a merge or split would do.
 *
 * @param target the receiving member as it would be
 */
public record ChangePreview(Trace trace, Member target, boolean targetExists) {}
