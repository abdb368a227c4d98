package com.cireda.ledger.service.view;

import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Visit;
import java.util.List;

/** A member with its current and future visits. */
public record MemberView(Member member, List<Visit> visits) {}
