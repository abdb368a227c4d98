package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.simulator.checker.model.Operation;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.SyncReply;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Every public key that the cluster published during the history. */
final class SigningKeys {
  static final String PATH = "/.well-known/jwks.json";

  private final Map<String, Ed25519.PublicPoint> keysById = new HashMap<>();

  SigningKeys(List<Operation> operations) {
    for (Operation operation : operations) {
      if (operation.matches("GET " + PATH) && operation.isSuccessful()) {
        for (JsonNode key : operation.parseReply(JsonNode.class).path("keys")) {
          keysById.put(
              key.path("kid").asText(),
              Ed25519.validatePublicKeyFullExport(
                  Base64.getUrlDecoder().decode(key.path("x").asText()), 0));
        }
      }
    }
  }

  /** Verifies a flattened JWS with an unencoded payload (RFC 7797). */
  boolean verifyEnvelope(SyncReply.Envelope envelope) {
    JsonNode header = Json.parse(Base64.getUrlDecoder().decode(envelope.header()), JsonNode.class);

    byte[] signature = Base64.getUrlDecoder().decode(envelope.signature());
    byte[] input = (envelope.header() + "." + envelope.payload()).getBytes(StandardCharsets.UTF_8);
    return header.path("alg").asText().equals("EdDSA")
        && !header.path("b64").asBoolean(true)
        && verifySignature(header.path("kid").asText(), signature, input);
  }

  boolean verifyManifest(Wire.PackageBundle bundle) {
    return verifySignature(
        bundle.getKeyId(),
        bundle.getSignature().toByteArray(),
        CompactFormat.createSigningInput(bundle.getManifest()));
  }

  private boolean verifySignature(String keyId, byte[] signature, byte[] input) {
    Ed25519.PublicPoint key = keysById.get(keyId);
    return key != null
        && signature.length == Ed25519.SIGNATURE_SIZE
        && Ed25519.verify(signature, 0, key, input, 0, input.length);
  }
}
