package com.cireda.ledger.simulator.history;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** An attempt with its request body and its reply body, which is empty if no reply arrived. */
public record Exchange(Attempt attempt, Body request, Body reply) {
  void writeTo(DataOutput output) throws IOException {
    output.writeUTF(attempt.node());
    output.writeUTF(attempt.method());
    output.writeUTF(attempt.path());
    output.writeLong(attempt.startNanos());
    output.writeLong(attempt.endNanos());
    output.writeShort(attempt.status());
    writeBody(request.compress(), output);
    writeBody(reply.compress(), output);
  }

  static Attempt readAttempt(DataInput input) throws IOException {
    return new Attempt(
        input.readUTF().intern(),
        input.readUTF().intern(),
        input.readUTF(),
        input.readLong(),
        input.readLong(),
        input.readShort());
  }

  private static void writeBody(Body body, DataOutput output) throws IOException {
    output.writeUTF(body.format().name());
    output.writeUTF(body.encoding().name());
    output.writeInt(body.bytes().length);
    output.write(body.bytes());
  }
}
