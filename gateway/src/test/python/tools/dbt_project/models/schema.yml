version: 2
sources:
  - {name: bank, schema: public, tables: [{name: edges}]}
models:
  - name: appended
    columns: [{name: src, data_tests: [unique, not_null]}]
