# The certificate expiry metric followed the wrong authority

A model that tested the operator's procedures found this.

## How it showed

The first step of changing the authority appends a new one. If it had the same subject, the metric jumped from the old authority's
5 days to the leaf's 365, and the alert resolved before any certificate was replaced.

## Cause

The issuer was matched by subject alone, and the latest expiry won, so that a renewed authority is preferred.

## Fix

The issuer's key must also verify the certificate. A renewal keeps its key, so it is still preferred.

## Cost

A few signature checks for each computation of the expiry.

## Test

`CertificateRenewalTest.ignoresAnAuthorityWithTheSameSubjectAndAnotherKey`.
