package com.cireda.ledger.server.gateway.problem;

/** The errors that the gateway itself detects. The services add their own codes. */
public enum Problem {
  MALFORMED_JSON(400, "malformedJson"),
  INVALID_REQUEST(400, "invalidRequest"),
  UNAUTHENTICATED(401, "unauthenticated"),
  FORBIDDEN(403, "forbidden"),
  NOT_FOUND(404, "notFound"),
  METHOD_NOT_ALLOWED(405, "methodNotAllowed"),
  REQUEST_TIMEOUT(408, "requestTimeout"),
  CLOCK_NOT_SIMULATED(409, "clockNotSimulated"),
  PATIENT_UNAVAILABLE(412, "patientUnavailable"),
  REQUEST_TOO_LARGE(413, "requestTooLarge"),
  UNSUPPORTED_ENCODING(415, "unsupportedEncoding"),
  TOO_MANY_REQUESTS(429, "tooManyRequests"),
  QUEUE_FULL(429, "queueFull"),
  INTERNAL_ERROR(500, "internalError"),
  OVERLOADED(503, "overloaded"),
  PROVIDER_UNAVAILABLE(503, "providerUnavailable"),
  NOT_READY(503, "notReady");

  private final int status;
  private final String code;

  Problem(int status, String code) {
    this.status = status;
    this.code = code;
  }

  public ProblemException toException(String detail) {
    var exception = new ProblemException(status, code, detail);
    // A load balancer moves no established connection away from a node that is not ready.
    return this == NOT_READY ? exception.withHeader("Connection", "close") : exception;
  }
}
