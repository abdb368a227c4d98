/** Sources, devices, users and their credentials. */
@NullMarked
package com.cireda.ledger.core.service.access;

import org.jspecify.annotations.NullMarked;
