//! Builds the router and its OpenAPI description from the same calls, so that they cannot differ.

use std::sync::Arc;

use axum::handler::Handler;
use axum::http::Method;
use axum::routing::{get, on};
use axum::{Json, Router};
use pipevol_api::{ApiError, NEXT_PAGE_HEADER, REQUEST_ID_HEADER};
use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Value, json};

use super::Server;
use super::request::Operator;

pub struct DocumentedRouter {
    router: Router<Arc<Server>>,
    generator: SchemaGenerator,
    paths: Value,
}

impl DocumentedRouter {
    pub fn new() -> Self {
        let settings = SchemaSettings::draft2020_12()
            .with(|settings| settings.definitions_path = "/components/schemas".into());
        Self { router: Router::new(), generator: settings.into_generator(), paths: json!({}) }
    }

    /// `route` is a method and a path, such as `GET /v1/status`. `I` is the query string of a GET
    /// request or the body of any other, and `O` is the body of a successful response.
    pub fn add_route<I: JsonSchema, O: JsonSchema, T: 'static>(
        &mut self,
        operation_id: &str,
        route: &str,
        handler: impl Handler<T, Arc<Server>>,
    ) {
        let (method, path) = route.split_once(' ').expect("a route has a method and a path");
        let method: Method = method.parse().expect("a route has a valid method");
        let input = I::json_schema(&mut self.generator);
        let output = self.generator.subschema_for::<O>();
        self.paths[path][method.as_str().to_lowercase()] =
            self.describe_operation(operation_id, &method, path, &input, output);
        let filter = method.try_into().expect("a route has a standard method");
        self.router = std::mem::take(&mut self.router).route(path, on(filter, handler));
    }

    pub fn into_router(mut self) -> Router<Arc<Server>> {
        let description = format!(
            "Repeat a request with the same `{REQUEST_ID_HEADER}` after status 202, and on another \
             manager after status 503. A list continues while its response has the header \
             `{NEXT_PAGE_HEADER}`, which holds the next `after` parameter."
        );
        let version = env!("CARGO_PKG_VERSION");
        let document = json!({
            "openapi": "3.1.0",
            "info": { "title": "pipevol", "version": version, "description": description },
            "paths": self.paths,
            "security": [{ "token": [] }],
            "components": {
                "schemas": self.generator.take_definitions(true),
                "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } },
            },
        });
        self.router.route("/v1/openapi.json", get(|_: Operator| async { Json(document) }))
    }

    fn describe_operation(
        &mut self,
        operation_id: &str,
        method: &Method,
        path: &str,
        input: &Schema,
        output: Schema,
    ) -> Value {
        let text = json!({ "type": "string" });
        let mut parameters =
            vec![json!({ "name": REQUEST_ID_HEADER, "in": "header", "schema": text })];
        for name in path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}')) {
            parameters
                .push(json!({ "name": name, "in": "path", "required": true, "schema": text }));
        }
        let error = self.generator.subschema_for::<ApiError>();
        let mut operation = json!({
            "operationId": operation_id,
            "responses": {
                "200": describe_body("The request is complete.", &output),
                "202": describe_body("The request is not complete yet.", &error),
                "default": describe_body("The request failed.", &error),
            },
        });
        match input.get("properties").and_then(Value::as_object) {
            Some(fields) if method == Method::GET => parameters.extend(
                fields
                    .iter()
                    .map(|(name, schema)| json!({ "name": name, "in": "query", "schema": schema })),
            ),
            Some(_) => {
                operation["requestBody"] = describe_body("Unknown fields are refused.", input)
            }
            None => {}
        }
        operation["parameters"] = parameters.into();
        operation
    }
}

fn describe_body(description: &str, schema: &Schema) -> Value {
    json!({ "description": description, "content": { "application/json": { "schema": schema } } })
}
