package com.cireda.ledger.simulator.network;

import java.nio.ByteBuffer;

/** An IPv4 packet without options. */
record Packet(ByteBuffer bytes) {
  private static final int VERSION_AND_LENGTH = 0x45;
  private static final int TCP = 6;
  private static final int UDP = 17;
  private static final int PROTOCOL_OFFSET = 9;
  private static final int SOURCE_OFFSET = 12;
  private static final int DESTINATION_OFFSET = 16;
  private static final int TCP_OFFSET = 20;
  private static final int FLAGS_OFFSET = TCP_OFFSET + 13;
  private static final int HEADER_BYTES = 40;
  private static final int UDP_CHECKSUM_OFFSET = 26;
  private static final int UDP_PAYLOAD_OFFSET = 28;
  private static final int QUIC_TYPE_MASK = 0xb0;
  private static final int QUIC_INITIAL = 0x80;
  private static final byte SYN = 2;
  private static final byte RST = 4;

  boolean isTcp() {
    return bytes.get(0) == VERSION_AND_LENGTH && bytes.get(PROTOCOL_OFFSET) == TCP;
  }

  boolean isUdp() {
    return bytes.get(0) == VERSION_AND_LENGTH && bytes.get(PROTOCOL_OFFSET) == UDP;
  }

  /** Whether it is a TCP SYN or a QUIC Initial. */
  boolean opensConnection() {
    return isTcp()
        ? bytes.get(FLAGS_OFFSET) == SYN
        : bytes.capacity() > UDP_PAYLOAD_OFFSET
            && (bytes.get(UDP_PAYLOAD_OFFSET) & QUIC_TYPE_MASK) == QUIC_INITIAL;
  }

  /** Returns the third byte of the destination address. */
  byte getDestinationSubnet() {
    return bytes.get(DESTINATION_OFFSET + 2);
  }

  /** Sets the third byte of a UDP packet's destination address. */
  void setDestinationSubnet(byte subnet) {
    bytes.put(DESTINATION_OFFSET + 2, subnet).putChar(UDP_CHECKSUM_OFFSET, '\0');
    putChecksum(10, 0, TCP_OFFSET, 0);
  }

  int getSourcePort() {
    return bytes.getChar(TCP_OFFSET);
  }

  int getDestinationPort() {
    return bytes.getChar(TCP_OFFSET + 2);
  }

  /** Returns the last byte of the destination address. */
  int getDestinationHost() {
    return bytes.get(DESTINATION_OFFSET + 3);
  }

  /** The checksums are sums, so they stay valid. */
  void swapAddresses() {
    int source = bytes.getInt(SOURCE_OFFSET);
    bytes
        .putInt(SOURCE_OFFSET, bytes.getInt(DESTINATION_OFFSET))
        .putInt(DESTINATION_OFFSET, source);
  }

  /** Returns the reset with which a peer that has no such connection answers this packet. */
  Packet createReset() {
    var reset = new Packet(ByteBuffer.allocate(HEADER_BYTES).put(bytes.slice(0, TCP_OFFSET)));
    reset.swapAddresses();
    reset
        .bytes
        .putChar((char) getDestinationPort())
        .putChar((char) getSourcePort())
        .putInt(bytes.getInt(TCP_OFFSET + 8))
        .putInt(0)
        .put((byte) 0x50)
        .put(RST);
    reset.bytes.putChar(2, (char) HEADER_BYTES);
    reset.putChecksum(10, 0, TCP_OFFSET, 0);
    reset.putChecksum(
        TCP_OFFSET + 16, SOURCE_OFFSET, HEADER_BYTES, TCP + HEADER_BYTES - TCP_OFFSET);
    return reset;
  }

  private void putChecksum(int checksumOffset, int start, int end, int pseudoHeaderSum) {
    bytes.putChar(checksumOffset, '\0');
    int sum = pseudoHeaderSum;
    for (int offset = start; offset < end; offset += 2) {
      sum += bytes.getChar(offset);
      sum = (sum & 0xffff) + (sum >> 16);
    }
    bytes.putChar(checksumOffset, (char) ~sum);
  }
}
