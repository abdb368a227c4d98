package com.cireda.ledger.service.view;

import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.LinkRule;
import com.cireda.ledger.model.Member;
import java.util.List;
import java.util.Optional;

/**
 * One change of a member's demographics or identifiers.
 *
 * @param member the member after the change
 * @param actor empty if the change has no audit record
 * @param changeId empty unless it is an audited merge or split
 */
public record MemberEdit(
    long systemTime,
    Member member,
    String actor,
    String changeId,
    List<Move> linked,
    List<Move> unlinked) {
  /**
   * An identifier that the member gained or lost.
   *
   * @param otherMemberId the member that it came from or went to; empty if it was unlinked
   * @param stated what its source says about the patient
   * @param rule present for an automatic link
   */
  public record Move(
      Identifier identifier, String otherMemberId, Demographics stated, Optional<LinkRule> rule) {}
}
