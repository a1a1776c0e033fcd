hypercube:
  target: own
  outputs:
    own: {type: spark, method: session, host: unused, schema: dora, threads: 4}
