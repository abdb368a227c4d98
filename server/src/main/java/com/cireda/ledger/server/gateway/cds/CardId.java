package com.cireda.ledger.server.gateway.cds;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.Texts;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A card's {@code uuid}. Feedback carries nothing else, so it encodes everything that an action
 * cites. It grants nothing: the action is checked against the recorded package like any other.
 */
record CardId(String memberId, String packageId, String ruleId, int version) {
  private static final Pattern DECODED_FORMAT =
      Pattern.compile("([^\n]+)\n([^\n]+)\n([^\n]+)\n([0-9]{1,9})");

  static CardId parse(String text) {
    try {
      Matcher parts =
          DECODED_FORMAT.matcher(new String(Base64.getUrlDecoder().decode(text), UTF_8));
      if (!parts.matches()) {
        throw new IllegalArgumentException("The card id must have four parts");
      }
      return new CardId(
          Texts.checkIdentifier(parts.group(1)),
          Texts.checkIdentifier(parts.group(2)),
          Texts.checkIdentifier(parts.group(3)),
          Integer.parseInt(parts.group(4)));
    } catch (IllegalArgumentException e) {
      throw new InvalidValueException("must be the uuid of a card of this service");
    }
  }

  String format() {
    String decoded = String.join("\n", memberId, packageId, ruleId, Integer.toString(version));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(decoded.getBytes(UTF_8));
  }

  Action.Builder toAction() {
    return Action.newBuilder()
        .setMemberId(memberId)
        .setPackageId(packageId)
        .setRecommendationId(Recommendations.formatId(memberId, ruleId))
        .setRecommendationVersion(version);
  }
}
