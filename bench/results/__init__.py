"""How long rows take to reach each of an analyst's tools, beside the tools on their own."""
