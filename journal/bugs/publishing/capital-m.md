# A month was taken for a minute

An independent tester (a model) found it. `expire --older-than 1M` freed all versions of over a minute ago, since
lengths of time were read without regard to case. A capital M is now refused, except after hours, as in `1H30M`.

Test: `test_a_capital_m_expires_nothing`.
