package com.cireda.ledger.simulator.network;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A Linux TUN device, which lasts until the process ends. One thread may read while another writes.
 */
@SuppressWarnings("restricted")
final class TunDevice {
  private static final int MTU_BYTES = 1500;
  private static final int O_RDWR = 2;
  private static final long TUNSETIFF = 0x400454ca;
  private static final short IFF_TUN_NO_PI = 0x1001;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final FunctionDescriptor TRANSFER =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle READ = findFunction("read", TRANSFER);
  private static final MethodHandle WRITE = findFunction("write", TRANSFER);

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment readBuffer = arena.allocate(MTU_BYTES);
  private final MemorySegment writeBuffer = arena.allocate(MTU_BYTES);
  private final int descriptor;

  TunDevice(String name) throws IOException {
    descriptor =
        (int)
            callFunction(
                "open",
                findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT)),
                arena.allocateFrom("/dev/net/tun"),
                O_RDWR);
    MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
    request.setString(0, name);
    request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI);
    callFunction(
        "ioctl",
        findFunction(
            "ioctl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
            Linker.Option.firstVariadicArg(2)),
        descriptor,
        TUNSETIFF,
        request);
  }

  byte[] readPacket() throws IOException {
    return readBuffer
        .asSlice(0, callFunction("read", READ, descriptor, readBuffer, readBuffer.byteSize()))
        .toArray(JAVA_BYTE);
  }

  void writePacket(byte[] packet) throws IOException {
    callFunction(
        "write",
        WRITE,
        descriptor,
        writeBuffer.copyFrom(MemorySegment.ofArray(packet)),
        (long) packet.length);
  }

  private static MethodHandle findFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  private static long callFunction(String name, MethodHandle function, Object... arguments)
      throws IOException {
    long result;
    try {
      result = ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable e) {
      throw new IOException(e);
    }
    if (result < 0) {
      throw new IOException(name + " of /dev/net/tun failed");
    }
    return result;
  }
}
