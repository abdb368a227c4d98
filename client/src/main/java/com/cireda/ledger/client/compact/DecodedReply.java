package com.cireda.ledger.client.compact;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.protocol.Wire;

/**
 * The reply to a sync.
 *
 * @param isComplete false after status 202
 * @param body without packages
 * @param bundle the packages, expanded but not verified
 */
public record DecodedReply(boolean isComplete, SyncReply body, Wire.PackageBundle bundle) {
  public static DecodedReply decode(int status, byte[] bytes, HeldContent held) {
    Wire.SyncReply wire = CompactCodec.parseReply(bytes);
    return new DecodedReply(
        status == 200,
        Json.MAPPER.convertValue(CompactJson.convertReply(wire), SyncReply.class),
        held.expandBundle(wire.getBundle()));
  }
}
