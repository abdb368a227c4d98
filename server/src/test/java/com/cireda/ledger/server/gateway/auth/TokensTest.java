package com.cireda.ledger.server.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.service.transaction.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullAndEmptySource;
import org.junit.jupiter.params.provider.ValueSource;

class TokensTest {
  private static final String ADMIN_TOKEN = "a".repeat(32);
  private static final Tokens TOKENS =
      new Tokens(new ClusterSecret("s".repeat(32)), ADMIN_TOKEN, InstantSource.system());
  private static final Principal DEVICE = new Principal(Credential.Kind.DEVICE, "tablet.é 7", 2);

  @Test
  void verifiesIssuedTokenAndAdminToken() {
    assertThat(TOKENS.verifyToken("Bearer " + TOKENS.issueToken(DEVICE))).isEqualTo(DEVICE);
    assertThat(TOKENS.verifyToken("bearer " + ADMIN_TOKEN)).isEqualTo(Principal.ROOT);
  }

  @Test
  void refusesEveryChangeOfOneCharacter() {
    String token = TOKENS.issueToken(DEVICE);
    for (int index = 0; index < token.length(); index++) {
      StringBuilder changed = new StringBuilder(token);
      changed.setCharAt(index, token.charAt(index) == '1' ? '2' : '1');
      assertUnauthenticated("Bearer " + changed);
    }
  }

  @Test
  void refusesTokenOfAnotherCluster() {
    assertUnauthenticated(
        "Bearer "
            + new Tokens(new ClusterSecret("t".repeat(32)), ADMIN_TOKEN, InstantSource.system())
                .issueToken(DEVICE));
  }

  @ParameterizedTest
  @NullAndEmptySource
  @ValueSource(strings = {"Bearer", "Bearer ", "Bearer .", "Bearer user..0.", "Basic YTpi"})
  void refusesMalformedHeader(String header) {
    assertUnauthenticated(header);
  }

  private static void assertUnauthenticated(String header) {
    assertThatThrownBy(() -> TOKENS.verifyToken(header)).hasMessageStartingWith("unauthenticated");
  }

  @Test
  void aSessionEndsByTheClustersClock() {
    Instant expiresAt = Instant.parse("2001-01-01T00:00:00Z");
    var tokens =
        new Tokens(
            new ClusterSecret("s".repeat(32)),
            ADMIN_TOKEN,
            InstantSource.fixed(expiresAt.minusSeconds(1)));

    assertThat(tokens.verifyToken("Bearer " + tokens.issueSessionToken(DEVICE, expiresAt)))
        .isEqualTo(DEVICE);
  }

  @Test
  void theGatewayNeverReadsItsOwnWallClock() throws IOException {
    try (Stream<Path> paths =
        Files.walk(Path.of("src/main/java/com/cireda/ledger/server/gateway"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file).contains("Instant.now()"))
            .as("%s calls Instant.now()", file)
            .isFalse();
      }
    }
  }
}
