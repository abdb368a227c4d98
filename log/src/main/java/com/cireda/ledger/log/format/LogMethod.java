package com.cireda.ledger.log.format;

import com.cireda.ledger.io.rpc.RpcMethod;

/** The requests that the log serves. */
public enum LogMethod implements RpcMethod {
  STATUS(1),
  SUBMIT(2),
  READ(3),
  EXPORT(4),
  SET_VOTERS(5),
  APPEND_ENTRIES(6),
  INSTALL_SNAPSHOT(7),
  REQUEST_VOTE(8),
  START_ELECTION(9);

  private static final LogMethod[] METHODS = values();

  private final int code;

  LogMethod(int code) {
    this.code = code;
  }

  @Override
  public int getCode() {
    return code;
  }

  public static LogMethod fromCode(int code) {
    for (LogMethod method : METHODS) {
      if (method.code == code) {
        return method;
      }
    }
    throw new IllegalArgumentException("unknown method code " + code);
  }
}
