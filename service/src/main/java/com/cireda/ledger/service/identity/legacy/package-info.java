/** Infers what earlier releases did not record about patients and members. */
@NullMarked
package com.cireda.ledger.service.identity.legacy;

import org.jspecify.annotations.NullMarked;
