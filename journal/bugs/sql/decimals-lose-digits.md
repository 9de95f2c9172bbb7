# Decimals lost digits in silence

**Found.** Independent testers (models) found sums of two scales rounded to the smaller in a `UNION`, a median of 1 and
2 that was 1, `approx_quantile` of prices in whole numbers, and the `REAL` 50000.5 cast to 50000.4992. A recursive CTE
rounded each step to its first type.

**Cause.** Each came from the choice of a type: the common type gave up scale for width, a quantile kept its input's
scale or took its storage type, and the cast went back through a float.

**Fix.** The common type keeps the larger scale, quantiles get more places, and the cast stays in a double or goes
through text. A step that would be rounded is an error.

**Test.** The cases of `decimal-common-scale` and `decimal-quantiles` in tests/e2e/query/test_engine_patches.py, and those of
`cast-float-to-decimal`, `unrounded-steps` and `cut-fractions`.

**What failed.** With more places, interpolation in a double invented digits, which a second tester found. It is now done
in 128 bits.

**Cost and limits.** A decimal too large for the larger scale is an error. The types of `median`, `mad` and
`quantile_cont` of decimals are wider.
