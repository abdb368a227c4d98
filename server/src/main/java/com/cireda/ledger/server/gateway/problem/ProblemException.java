package com.cireda.ledger.server.gateway.problem;

import java.util.LinkedHashMap;
import java.util.Map;

/** Ends a request with a problem document. It has no stack trace, so that refusing is cheap. */
public final class ProblemException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String code;
  private final String detail;
  private final transient Map<String, Object> extensions = new LinkedHashMap<>();

  private final transient Map<String, String> headers = new LinkedHashMap<>();
  private long retryAfterSeconds = 1;

  public ProblemException(int status, String code, String detail) {
    super(code + ": " + detail, null, false, false);
    this.status = status;
    this.code = code;
    this.detail = detail;
  }

  public ProblemException withRetryAfter(long seconds) {
    retryAfterSeconds = seconds;
    return this;
  }

  public long getRetryAfterSeconds() {
    return retryAfterSeconds;
  }

  public ProblemException withHeader(String name, String value) {
    headers.put(name, value);
    return this;
  }

  public Map<String, String> getHeaders() {
    return headers;
  }

  /** Adds an extension member to the problem document. */
  public ProblemException withProperty(String name, Object value) {
    extensions.put(name, value);
    return this;
  }

  public int getStatus() {
    return status;
  }

  /** Whether the status guarantees that the request applied nothing, and requests a retry. */
  public boolean isRetryLater() {
    return status == 429 || status == 503;
  }

  public String getCode() {
    return code;
  }

  public String getDetail() {
    return detail;
  }

  public Map<String, Object> getExtensions() {
    return extensions;
  }
}
