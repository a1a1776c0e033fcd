<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>hypercube</groupId>
    <artifactId>hypercube</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hypercube-gateway</artifactId>
  <description>The SQL surface, and the Spark Connect server that guards it.</description>

  <dependencies>
    <dependency>
      <groupId>hypercube</groupId>
      <artifactId>hypercube-spark</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>hypercube</groupId>
      <artifactId>hypercube-store</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Both the server and the JVM client. It has no 4.1.4; with a newer one, PositionalParameters must go. -->
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-connect_2.13</artifactId>
      <version>4.1.3</version>
      <exclusions>
        <exclusion>
          <groupId>org.apache.spark</groupId>
          <artifactId>spark-pipelines_2.13</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <!-- Closing a Connect session touches its classes, and nothing that it depends on. -->
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-pipelines_2.13</artifactId>
      <version>${spark.version}</version>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>hypercube</groupId>
      <artifactId>hypercube-fuzzing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-client-minicluster</artifactId>
      <version>${hadoop.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-minikdc</artifactId>
      <version>${hadoop.version}</version>
      <scope>test</scope>
      <!-- Spark brings newer ones. -->
      <exclusions>
        <exclusion>
          <groupId>commons-io</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.slf4j</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>hypercube</groupId>
      <artifactId>hypercube-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Spark's web UI would otherwise listen on every address. -->
          <environmentVariables>
            <SPARK_LOCAL_IP>127.0.0.1</SPARK_LOCAL_IP>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
