package com.cireda.ledger.server.gateway.oidc;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of a node's {@code oidcFile}. File names are relative to its directory.
 *
 * @param caFile the authorities that issue the provider's certificate; by default the JDK's
 * @param recheckSeconds the interval at which the provider is asked about each tablet's clinician
 * @param groups by role, the provider's groups that have it
 */
record OidcSettings(
    URI issuer,
    String clientId,
    @Nullable String clientSecretFile,
    @Nullable String caFile,
    String scope,
    String tabletScope,
    Integer recheckSeconds,
    String usernameClaim,
    String groupsClaim,
    Map<String, List<String>> groups) {
  /** A user in the groups of several console roles has the first. */
  private static final List<String> ROLES =
      List.of("admin", "steward", "auditor", "scheduler", "clinician");

  private static final int MAX_RECHECK_SECONDS = 86_400;

  OidcSettings {
    if (issuer == null || clientId == null || clientId.isBlank() || groups == null) {
      throw new IllegalArgumentException("issuer, clientId and groups are required");
    }
    if (!issuer.toString().matches("https://.+|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?(/.*)?")) {
      throw new IllegalArgumentException("issuer must be an https URL: " + issuer);
    }
    if (!ROLES.containsAll(groups.keySet()) || groups.containsValue(null)) {
      throw new IllegalArgumentException(
          "groups must map roles of " + ROLES + " to lists: " + groups);
    }
    scope = Objects.requireNonNullElse(scope, "openid profile");
    tabletScope = Objects.requireNonNullElse(tabletScope, scope + " offline_access");
    recheckSeconds = Objects.requireNonNullElse(recheckSeconds, 900);
    if (recheckSeconds < 1) {
      throw new IllegalArgumentException("recheckSeconds must be positive: " + recheckSeconds);
    }
    // A longer interval would let a token reach its deadline between two rechecks.
    recheckSeconds = Math.min(recheckSeconds, MAX_RECHECK_SECONDS);
    usernameClaim = Objects.requireNonNullElse(usernameClaim, "preferred_username");
    groupsClaim = Objects.requireNonNullElse(groupsClaim, "groups");
  }

  static OidcSettings read(Path file) throws IOException {
    try {
      var mapper = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
      return mapper.treeToValue(
          mapper.readValue(Files.readAllBytes(file), ObjectNode.class), OidcSettings.class);
    } catch (JsonProcessingException e) {
      String reason = e.getCause() == null ? e.getOriginalMessage() : e.getCause().getMessage();
      throw new IOException("Invalid oidcFile " + file + ": " + reason, e);
    }
  }

  List<String> listRoles(List<?> userGroups) {
    return ROLES.stream()
        .filter(
            role -> groups.getOrDefault(role, List.of()).stream().anyMatch(userGroups::contains))
        .toList();
  }
}
