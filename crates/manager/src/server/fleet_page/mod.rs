//! Serves the fleet page. Its files hold no data: the page calls the API with the visitor's token.

use std::sync::Arc;

use axum::Router;
use axum::http::header;
use axum::routing::get;

use super::Server;

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 6] = [
    ("/ui", "text/html; charset=utf-8", include_str!("index.html")),
    ("/ui/style.css", "text/css; charset=utf-8", include_str!("style.css")),
    ("/ui/main.js", JAVASCRIPT, include_str!("main.js")),
    ("/ui/elements.js", JAVASCRIPT, include_str!("elements.js")),
    ("/ui/fleet.js", JAVASCRIPT, include_str!("fleet.js")),
    ("/ui/volume.js", JAVASCRIPT, include_str!("volume.js")),
];
/// The browser fetches nothing from elsewhere, and refuses to parse any string as markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

pub fn build_router() -> Router<Arc<Server>> {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, text)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, text)))
    })
}
