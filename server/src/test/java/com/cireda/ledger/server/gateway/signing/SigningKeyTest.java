package com.cireda.ledger.server.gateway.signing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.api.SignedPackage;
import com.cireda.ledger.client.tablet.PackageVerifier;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.crypto.params.Ed25519PublicKeyParameters;
import org.bouncycastle.crypto.signers.Ed25519Signer;
import org.junit.jupiter.api.Test;

class SigningKeyTest {
  private static final Base64.Decoder DECODER = Base64.getUrlDecoder();

  @Test
  void matchesKeyAndThumbprintOfRfc8037() {
    SigningKey key =
        new SigningKey(
            HexFormat.of()
                .parseHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"));
    assertThat(key.getPublicKey()).isEqualTo("11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo");
    assertThat(key.getKeyId()).isEqualTo("kPrK_qmxVWaYVA9wwBF6Iuo3vVzz7TxHCTwXBygrS4k");
  }

  @Test
  void signsHeaderAndUnencodedPayloadFromManyThreads() {
    SigningKey key = new SigningKeyRing(new ClusterSecret("s".repeat(32))).getKey(0);
    assertThat(IntStream.range(0, 200).parallel())
        .allMatch(index -> {
          String payload = "{\"index\":" + index + "}";
          String signature =
              key.sign((payload + "unused capacity").getBytes(UTF_8), payload.length());
          return isValid(key, payload, signature) && !isValid(key, payload + " ", signature);
        });
  }

  @Test
  void derivesKeyFromSecretAndGeneration() {
    String keyId = getKeyId("s", 1);
    assertThat(keyId).isEqualTo(getKeyId("s", 1)).isNotIn(getKeyId("s", 2), getKeyId("t", 1));
  }

  @Test
  void clientAcceptsOnlyTheCanonicalEncodingOfASignature() {
    SigningKey key = new SigningKey(new byte[32]);
    var keys = new KeySet(List.of(new KeySet.Key(key.getKeyId(), key.getPublicKey())));
    String signature = key.sign("{}".getBytes(UTF_8), 2);
    // The last character has four unused bits.
    String withUnusedBit = signature.substring(0, 85) + (char) (signature.charAt(85) + 1);
    for (String variant : List.of(signature + "==", withUnusedBit)) {
      var signed = new SignedPackage(key.getProtectedHeader(), "{}", variant);
      assertThatThrownBy(() -> PackageVerifier.verifyPackage(signed, keys, "tablet", Instant.EPOCH))
          .hasMessageContaining("not canonical");
    }
  }

  private static String getKeyId(String secret, int generation) {
    return new SigningKeyRing(new ClusterSecret(secret)).getKey(generation).getKeyId();
  }

  private static boolean isValid(SigningKey key, String payload, String signature) {
    byte[] input = (key.getProtectedHeader() + "." + payload).getBytes(UTF_8);
    Ed25519Signer verifier = new Ed25519Signer();
    verifier.init(false, new Ed25519PublicKeyParameters(DECODER.decode(key.getPublicKey())));
    verifier.update(input, 0, input.length);
    return verifier.verifySignature(DECODER.decode(signature));
  }
}
