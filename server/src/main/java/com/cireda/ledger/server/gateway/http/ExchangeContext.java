package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.core.model.Credential;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Tokens;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * What every exchange needs from the node.
 *
 * @param authenticator maps a principal to its current credential, or throws; it may block
 */
public record ExchangeContext(
    Tokens tokens,
    Function<Principal, Credential> authenticator,
    BooleanSupplier readiness,
    BooleanSupplier hasSlowLink,
    Admission admission,
    Function<Priority, Executor> workers,
    MeterRegistry meters) {}
