package com.cireda.ledger.feeds.fhir;

import ca.uhn.fhir.util.UrlUtil;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A patient's identifier in a resource or a reference. A null {@code system} matches any. */
record IdentifierToken(@Nullable String system, String value) {
  private static final Pattern CONDITIONAL_REFERENCE =
      Pattern.compile("/?Patient\\?identifier=((?:[^&%]|%\\p{XDigit}{2})++)");

  static IdentifierToken of(JsonNode identifier) {
    return new IdentifierToken(
        identifier.path("system").textValue(), identifier.path("value").asText());
  }

  /** Returns the identifier of a conditional or logical reference to a patient. */
  static Optional<IdentifierToken> findInReference(JsonNode reference) {
    String url = reference.path("reference").asText();
    Matcher conditional = CONDITIONAL_REFERENCE.matcher(url);
    if (conditional.matches()) {
      String[] parts = UrlUtil.unescape(conditional.group(1)).split("\\|", 2);
      return Optional.of(
          new IdentifierToken(parts.length == 1 ? null : parts[0], parts[parts.length - 1]));
    }
    return (url.isEmpty() || url.startsWith("urn:"))
            && reference.path("identifier").has("value")
            && reference.path("type").asText("Patient").endsWith("Patient")
        ? Optional.of(of(reference.path("identifier")))
        : Optional.empty();
  }

  String format() {
    return system == null ? value : system + "|" + value;
  }
}
